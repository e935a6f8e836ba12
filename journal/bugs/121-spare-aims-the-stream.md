# 121: a spare aims its primary's stream at a third party

Status: fixed

Found by a model that tested suspicions from reading the code.

## How it showed

A named spare's `advertise` was the address of a bystander. The primary sent it every fragment.

## Cause

A lease began at whatever address the spare named. Only members' addresses were called back.

## Fix

The primary calls a new address, and the lease begins once the same run of the spare has answered there. Renewals need no call. These calls count under the limit on claims.

Trusting an address with the caller's own IP address would have spared operators the open port. But behind a shared NAT, another port is another party.

## Test

`a_spare_can_not_aim_its_primarys_stream_at_a_third_party`, seen to fail with the check removed. The tester's script passed, once.

## Cost

One more handshake before a spare is fed. A spare whose TCP port is closed to its primary now gets its blocks only by repair, so that is an upgrade step.
