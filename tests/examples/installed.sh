# shellcheck shell=bash
# Sourced by the tests that use Tidewater as a studio does: installed, and from a scratch folder.
scratch=$(mktemp -d)
readonly sites=(london paris frankfurt amsterdam) patience_s=120
declare -A pids

clean_up() {
  local status=$? running
  mapfile -t running < <(jobs -pr)
  { kill -KILL "${running[@]}" || true; wait; } 2>/dev/null
  ((status == 0)) || tail -n 40 ./*.{log,json} >&2 || true
  rm -rf "$scratch"
}
trap clean_up EXIT

fail() {
  echo "FAILED: $*" >&2
  exit 1
}

eventually() {
  local deadline=$((SECONDS + patience_s))
  until "$@" >/dev/null; do
    ((SECONDS < deadline)) || fail "this never came true: $*"
    sleep 0.05
  done
}

# expect FILE FILTER [JQ_OPTION...]
expect() {
  jq --exit-status "${@:3}" "$2" "$1" >/dev/null || fail "in $1: $2"
}

# start NAME COMMAND... Even if this script is killed, the command ends with it.
start() {
  setpriv --pdeathsig KILL "${@:2}" >"$1.log" 2>&1 &
  # shellcheck disable=SC2034  # The tests read it.
  pids[$1]=$!
}

# install_build BUILD
install_build() {
  cmake --install "$1" --prefix "$scratch/prefix" >/dev/null
  PATH=$scratch/prefix/bin:$PATH
  mkdir "$scratch/work"
  cd "$scratch/work" || exit
}

# start_mesh MODULE
start_mesh() {
  tidewater mesh new mesh.toml "${sites[@]}" >/dev/null
  # A loopback address made from this process's id, so that any number of these can run at once.
  sed -i "s/127\.0\.0\.1:/127.$((128 + ($$ >> 16))).$(($$ >> 8 & 255)).$(($$ & 255)):/" mesh.toml
  printf '\n[[games]]\npath = "%s"\n' "$1" >>mesh.toml
  for site in "${sites[@]}"; do start "$site-1" tidewater relay --mesh mesh.toml --name "$site-1"; done

  export no_proxy='*' TIDEWATER_TOKEN TIDEWATER_APIS
  TIDEWATER_TOKEN=$(sed -n 's/^token = .\(.*\).$/\1/p' mesh.toml)
  TIDEWATER_APIS=$(sed -n 's|^api = .\(.*\).$|http://\1|p' mesh.toml | xargs)
  for api in $TIDEWATER_APIS; do eventually curl --silent --fail "$api/readyz"; done
}
