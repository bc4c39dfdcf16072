#!/bin/bash
# A trial of switches: ten meshes side by side, then the hot server.
B=$PWD/target/release/lanebreak; [ -x $B ] || B=$PWD/../candidate/target/release/lanebreak
n=$(cat /tmp/n 2>/dev/null || echo 0); echo $((n+1)) > /tmp/n
V=(LB_X=0 "LB_X=20 CALLS=256" "LB_X=20,9 CALLS=256" "LB_X=20,8 CALLS=256" "LB_X=20,8,9 CALLS=256" "LB_X=20,12 CALLS=256" "LB_X=20,10,12 CALLS=256" "LB_X=8,9 CALLS=256" "LB_X=20,8,9 CALLS=512" "LB_X=20,8,9 CALLS=128")
r=$(echo 320000 640000 160000 320000 640000 200000 | cut -d' ' -f$((n+1)))
for i in ${!V[@]}; do c=$(( (i+n*3)%10*3 ))
 (echo "${V[$i]#LB_X=} $(env ${V[$i]} unshare -Urn sh -c "ip link set lo up; taskset -c $c-$((c+2)) $B mesh crowded --hosts 48 --cores 3 --transport lanebreak --rate $r --times 1" 2>&1 | tail -1 | awk '{printf "| %dk f%d u%d l%d p%d", $3/1000,$5,$6,$7,$8}')" > /tmp/o$i) &
done; wait
LB_X=101,$((n%2*30)) unshare -Urn sh -c "ip link set lo up; $B bench --only fleet --fleet-rate 56250" 2>/tmp/e >/tmp/f
echo rate $r; cat /tmp/o?; head -c 900 /tmp/e; echo; echo dedupe $((n%2)); cut -d, -f3- /tmp/f | tr -s ' '
