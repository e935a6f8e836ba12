#!/bin/bash
# Each call runs the next group of variants.
n=$(cat /tmp/trial-count 2>/dev/null || echo 0); echo $((n + 1)) >/tmp/trial-count
K=target/release/keelway
if ((n % 2 == 0)); then
    target/release/keelway-floor --seconds 2 --cores 0,1,8,9,10 | tr -d '"' | sed -E 's/\.[0-9]+//g'
    bench/trial.py lone:3 old=$K,KW_OWN=0,KW_ZEROS_KB=0 own=$K,KW_ZEROS_KB=0 both=$K \
        t2=$K,KW_THREADS=2 t2g=$K,KW_THREADS=2,KW_GAP_US=300 pool=$K,KW_POOL=2 \
        zeros=$K,KW_ZEROS_KB=32768 wrap=$K,--node-arg=--log-limit=256MiB,--warm-up=3
else
    bench/trial.py round:3 old=$K,KW_OWN=0,KW_ZEROS_KB=0 both=$K lazy=$K,KW_LAZY_US=1000 t2=$K,KW_THREADS=2
    bench/trial.py peak:2 both=$K t2=$K,KW_THREADS=2
    bench/trial.py quiet-round:2 both=$K lazy=$K,KW_LAZY_US=1000
fi
