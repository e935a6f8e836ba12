mkdir -p t; export TMPDIR=$PWD/t
c() { ../candidate/bench/compare.py --keelway ../candidate/target/release/keelway --build b=$PWD/target/release/keelway --rounds 1 --floor-seconds ${F:-0} "$@" | tail -n +2 | tr -s ' \n' ' ' | sed 's/--node-arg=--log-limit//'; echo; }
F=2 c follow:4; c follow-slow-disk:5 'follow-behind:13 --consumer-delay 10'
[ -e bench/trial.py ] || exit 0
W='follow:10 --node-arg=--log-limit=512MiB'
KW_TRACE=/dev/shm/tr c follow:4; python3 bench/trial.py /dev/shm/tr 0
KW_FROM=6 KW_TRACE=/dev/shm/tr c "$W"; python3 bench/trial.py /dev/shm/tr 8.5
for k in KW_SEG=128 KW_SPIN=1 KW_DSYNC=1; do echo -n "$k "; (export $k; c follow:4); done
echo -n "spin "; KW_SPIN=1 KW_FROM=6 c "$W"
