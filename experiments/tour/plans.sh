# One of several plans at each call.
n=$(cat /tmp/plan 2>/dev/null || echo 0); echo $((n + 1)) > /tmp/plan
R="python3 experiments/tour/run.py target/release/harbor"
path() { python3 experiments/tour/path.py /dev/shm/peak-run | grep "^path\|way\|rank 0\|^batch\|^==\|^ *1 0\|^ *300 \|^10000" | sed 's/p10 25 50 75 90 99//; s/  */ /g' | cut -c1-${1:-170}; }
export BASE=3=24,26=0,18=1500,46=1000; S="--scheduler rounds"
each() { for k in "$@"; do echo 3:$k; done; }
case $n in
0) BASE= $R "" 2:30=70 3:30=85 4:30=100 drain 4:10=2 drain 4:10=2,35=2 drain 4:35=2
   $R "$S" 2:30=70 3:30=85 4:30=100 drain $(each 10=2 35=2 35=1 10=2,35=2 10=2,35=1 10=1,35=2 10=2,35=2,36=0 10=2,35=3 pin=1 nice=0 30=100) 5:30=100:0.5;;
1) $R "$S" 2:30=70 3:30=100 1:0=1 3:10=2,35=2 1:10=2,35=2,0=1; path;;
2) BASE=$BASE,10=2,35=2 $R "$S" 2:30=70 $(each 30=100 7=20 7=80 5=3 5=4 5=7 40=20000 40=3300 15=1 3=6 26=512 18=500 18=99999 19=0 23=60 23=150 42=8 42=500 44=3000 46=250 30=100) 5:30=100:0.5;;
3) $R "$S" 2:30=70 $(each 30=100 7=20 7=80 5=3 5=4 5=7 40=20000 40=3300 15=1 3=6 18=500 19=0 42=8 44=3000 47=0 30=100) drain 5:27=100:0.5 drain 5:45=0:0.5 drain 5:43=5:0.5;;
esac
