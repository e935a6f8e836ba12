export PATH=$PATH:/usr/sbin TMPDIR=/dev/shm; P=$PWD/../shared/faults/found/peak; export PYTHONPATH=$P; K=$PWD/target/release/keelway; C=../candidate/bench
B="fill=0.01 secs=1.6 slot_ms=400 upload=25Gbit nodes=4 layout=8,4,4,4 node=--log-limit=256MiB"
b(){ echo -n "$*: "; env $* python3 -B $C/trial_burst.py $K $B 2>&1 | grep -o 'most [0-9/]* ms\|WRONG.*\|Error.*'; }
f(){ env $1 python3 -B $P/faults.py $K slot_ms=200 do=$2 cores=6 kinds=follow warm=1 most=8 node=--log-limit=4GiB 2>&1 | grep 'during\|led \|WRONG\|NOT\|Error' | cut -c1-150; }
p(){ echo -n "produce $1"; env $1 unshare -n sh -c "ip link set lo up; python3 $C/produce.py --blocks 7 $K" | cut -d' ' -f2-; }
b A=1
if [ -e bench/trial.sh ]; then b KW_SPREAD=1; b KW_WIDE=1; b KW_WIDE=1 KW_SPREAD=1; b KW_WIDE=1 KW_SPREAD=1 KW_SPLIT=1; p KW_WIDE=1; f "KW_WIDE=1 KW_SPREAD=1" calm:2; fi
p A=1; f A=1 calm:2
