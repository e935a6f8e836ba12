# 99: a misplaced keypair file has its secret printed, and three more slips

Status: fixed

**Found by** a model testing the operator's tools.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `run --config identity.json` printed the whole secret, which under systemd goes to the journal | The TOML parser's error quotes the line | The error gives the line's number and the setting's name |
| Adding `peers` to a lone node's config refused the whole reload, and `status` said that a restart would fail | The cluster's refusal to gain or lose a list counted as a bad file | The list is checked, the rest is applied, and `peers` is named as needing a restart. Removing it works the same way |
| `doctor` passed a `dedicated-cores`, a multicast `listen` and an `api-socket` that `run` refuses | Those checks were inside the start | Both call `Settings::validate` and `Settings::check_machine` |
| For a node of 0.4.0, `status --json` gave `restart_risk: ""`, which means safe | An absent field reads as empty | It says `unknown`, and the text has the `turn` row |

## The same mistakes elsewhere

Other parsers quote their input too. A peer list printed a line's first word, which can be a whole keypair. A schedule printed a JSON string or name, and `peers import` and `proof verify` printed a string or one of a key's numbers.
All of their messages now pass through `without_secrets`, which hides lists of numbers and words longer than any public key. A 32-byte seed in base58 looks exactly like a public key, so no rule can hide it where a key is expected.

A node also called a restart safe while it had no tip, or no schedule for the next two minutes. Both are `unknown` now.

## Tests

These failed before the fix:

- `no_command_prints_a_key_that_is_given_in_place_of_another_file`, with eight forms of a key in seven places
- `gaining_or_losing_a_peer_list_needs_a_restart_and_the_rest_is_reloaded`
- `doctor_fails_each_setting_that_run_refuses`

`a_node_that_does_not_tell_its_turn_is_not_called_safe_to_restart` covers the last row. The script `command_slips` passes, all four ways.

## Cost

A config error no longer shows the line with a marker under it.
