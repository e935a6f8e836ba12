#!/bin/sh
# Runs real nodes behind slow uplinks, in a network namespace, to check the network model against.
#
#     bench/uplinks.sh KEELWAY NODES MBIT LOSS_PERCENT [TESTNET FLAG...]
set -eu
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare --map-root-user --net "$0" "$@"
keelway=$1 nodes=$2 mbit=$3 loss=$4
shift 4

ip link set lo mtu 1500 up
nft "add table ip links; add chain ip links loss { type filter hook input priority 0; };
    add rule ip links loss numgen random mod 100 < $loss drop"
{
    echo "qdisc add dev lo root handle 1: htb"
    # The testnet gives node n the address 127.X.1.0 + n.
    for host in $(seq 256 $((255 + nodes))); do
        echo "class add dev lo parent 1: classid 1:$host htb rate ${mbit}mbit quantum 1500"
        echo "filter add dev lo parent 1: prio 1 u32 match u16 $host 0xffff at 14 flowid 1:$host"
    done
} | tc -batch -
exec "$keelway" testnet --nodes "$nodes" --upload "${mbit}Mbit" --lies --noise 0 \
    --node-arg=--owners=1 --node-arg=--log-limit=256MiB "$@"
