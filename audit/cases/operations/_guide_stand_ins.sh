#!/bin/bash
# Plays the program by whose name it is called, for full_set_up_by_the_guide.py.
set -eu

stop() {
  [[ -e /run/$1.pid ]] || return 0
  kill "$(<"/run/$1.pid")"
  while kill -0 "$(<"/run/$1.pid")" 2>/dev/null; do sleep 0.1; done
  rm "/run/$1.pid"
}

# Runs the shipped unit's command, with the credentials that it and its drop-ins name.
start() {
  local credentials=/run/credentials/$1.service command
  while IFS=: read -r name file; do
    install -D -m 400 "$file" "$credentials/$name"
  done < <(cat "$UNITS/$1.service" /etc/systemd/system/"$1".service.d/*.conf 2>/dev/null | sed -n 's/^LoadCredential=//p')
  command=$(sed -n "s|%S|/var/lib|g; s|%d|$credentials|; s|^ExecStart=/usr/local/bin/||p" "$UNITS/$1.service")
  [[ $1 == swarmcast-origin ]] && command+=" --acme-directory https://ca.test:14000/dir"
  mkdir -p /run/swarmcast
  RUNTIME_DIRECTORY=/run/swarmcast $command </dev/null &>>"$WORK/$MACHINE.err" &
  echo $! >"/run/$1.pid"
  # As long as a person takes to type the next command.
  sleep 3
}

case $(basename "$0") in
ssh)
  export MACHINE=${1#root@}
  spaces=/proc/$(<"$WORK/$MACHINE.pid")/ns
  exec nsenter --net="$spaces/net" --mount="$spaces/mnt" --pid="$spaces/pid_for_children" bash -e -c "${*:2}"
  ;;
certbot)
  name=$(grep -oP -- '-d \K\S+' <<<"$*")
  mkdir -p "/etc/letsencrypt/live/$name" && cd "/etc/letsencrypt/live/$name"
  openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj "/CN=$name" -addext "subjectAltName=DNS:$name" \
    -addext basicConstraints=CA:FALSE -keyout privkey.pem -out fullchain.pem
  cat fullchain.pem >>"$WORK/trusted.crt"
  ;;
apt-get) [[ $* != *nginx* ]] || nginx &>>"$WORK/$MACHINE.err" ;;
systemctl)
  case $* in
  daemon-reload | *nginx-follow-names) ;;
  "reload nginx") nginx -t && nginx -s reload ;;
  stop*) stop "$2" ;;
  *) stop "${*: -1}" && start "${*: -1}" ;;
  esac
  ;;
esac
