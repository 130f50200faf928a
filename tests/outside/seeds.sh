#!/bin/bash
# Runs the seeds FIRST to LAST, each with options of its own, and adds up all the verdicts in FOLDER.
# OLD is an earlier program of the same minor version, for the upgrades. Allow four cores for each of the JOBS.
set -eu
[ $# -eq 3 ] || { echo "Usage: [OLD=PROGRAM] [JOBS=N] $0 FOLDER FIRST LAST" >&2; exit 2; }
here=$(dirname "$0") folder=$1

options() {
  case $(($1 % 8)) in
    0 | 4) echo --full-size --beyond 0 ;;
    1) echo --rough 4 --orders --rules ;;
    2) echo --rough 4 --full-disks ;;
    3) echo --rough 4 --clocks ;;
    5) echo --beyond 0 --viewers 200 --seconds 110 ${OLD:+--upgrade-from "$OLD"} ;;
    6) echo --rough 2 --beyond 0 --retention 30 --viewers 200 ;;
    7) echo --full-size --rough 2 ;;
  esac
  # Each set of options comes in turn with plain, harsh and relentless faults.
  case $(($1 / 8 % 3)) in
    1) echo --harsh ;;
    2) echo --relentless ;;
  esac
}

mkdir -p "$folder"
for seed in $(seq "$2" "$3"); do echo "$folder/$seed --seed $seed --cuts $(options "$seed" | xargs)"; done |
  xargs -r -L 1 -P "${JOBS:-$((($(nproc) + 3) / 4))}" node "$here/run.mjs" local >/dev/null || true

awk '$2 ~ /^(held|BROKEN|void)$/ { broken[$1] += $3; judged[$1] += $5; void[$1] += $7 }
  END { for (c in judged) printf "%-21s%d of %d%s\n", c, broken[c], judged[c], void[c] ? ", and " void[c] " near a lag" : "" }' \
  "$folder"/*/verdict.txt | sort
grep -H "which misses" "$folder"/*/verdict.txt || true
status=0
for run in "$folder"/*/; do
  tail -n 1 "$run/verdict.txt" | grep -q "All held" && continue
  echo "$run: $(awk '$2 ~ /^(BROKEN|void)$/ { printf "%s %s; ", $1, $2 }' "$run/verdict.txt")"
  status=1
done
exit $status
