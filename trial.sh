[ -e /tmp/out ] || {
mkdir -p /tmp/lean; cp target/release/lanebreak /tmp/lean/t; cp ../start/target/release/lanebreak /tmp/lean/old
ab() { echo "# $1"; e=$1; shift; env MS=800 $e ./trial-ab "$@"; }
ab R=2 old t t,SM=1 t,NK=1 t,PF=31 t:tcp
ab SM=1 t t,NP=1 t,MP=1 t,SH=4 t,SH=99 t:tcp
ab "SM=1 NP=1 MP=1" t t,SH=4 t,SH=99 t,SH=4,YS=1 t,SH=4,PF=31 t:tcp
P=t:lanebreak-polling
ab "SM=1 SH=4" $P,SH=0 $P $P,MP=1 $P,MP=1,NY=1 $P,MP=1,SP=1 t:tcp
export A=hot
for v in old t t:tcp t,SM=1 t,NK=1 t,NP=1 t,RR=1,NP=1 t,RR=1,NP=1,SH=99 t,RR=1,NP=1,SH=99,SM=1 t,RR=1,NP=1,SH=99,MP=4; do MS=1500 ./trial-ab $v; done
for r in default push busy; do for v in "X=1 /tmp/lean/old" "X=1 /tmp/lean/t" "SM=1 SH=4 /tmp/lean/t"; do echo $r $v $(timeout 14 env $v figures $r --quick --out /tmp/f$RANDOM --transports lanebreak 2>&1 | grep -oE "(quiet P50|quiet P99|flood P50|flood P99|CPU a step|failed) [0-9.]+" | grep -oE "[0-9.]+$"); done; done
} > /tmp/out 2>&1
n=$(cat /tmp/n 2>/dev/null || echo 0); echo $((n+1)) >/tmp/n; sed s/lanebreak-//g /tmp/out | tail -c +$((n*1900+1)) | head -c 1900
