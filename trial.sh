[ -e /tmp/out ] || {
mkdir -p /tmp/lean; cp target/release/examples/leanmesh /tmp/lean/t
ab() { echo "# $1"; e=$1; shift; env A=busy MS=600 $e ./trial-ab "$@"; }
ab R=2 t t,SM=1 t,NP=2 t,SM=1,NP=2 t,SM=1,NP=2,SH=4 t:tcp
ab "SM=1 NP=2" t,SH=4 t,SH=99 t,SH=4,NP=0 t,SH=4,MP=1 t,SH=4,SM=0 t:tcp
P=t:lanebreak-polling
ab R=2 $P $P,SM=1 $P,SM=1,SH=4 $P,SM=1,SH=4,NP=2 t:tcp
export A=hot
for v in t t,NP=2 t,NP=2,SH=4 t,NP=2,SH=4,SM=1 t,NP=2,SH=4,SB=1 t,NP=2,SH=4,SB=1,SM=1 t,NP=2,SH=4,SB=1,RG=4,MP=4 t,NP=2,SH=4,SB=1,RR=1,RG=4; do MS=1200 ./trial-ab $v; done
} > /tmp/out 2>&1
n=$(cat /tmp/n 2>/dev/null || echo 0); echo $((n+1)) >/tmp/n; sed s/lanebreak-//g /tmp/out | tail -c +$((n*1900+1)) | head -c 1900
