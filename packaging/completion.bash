# shellcheck shell=bash
# Completes subcommands and options from the help text of the command typed so far.
_ldfs() {
  local command=("$1") word names
  _ldfs_read_names
  for word in "${COMP_WORDS[@]:1:COMP_CWORD-1}"; do
    if [[ $word != -* ]] && grep -qxF -- "$word" <<<"$names"; then
      command+=("$word")
      _ldfs_read_names
    fi
  done
  [[ $2 == -* ]] || names=$(grep -v '^-' <<<"$names")
  [[ $3 != --config ]] || names=
  mapfile -t COMPREPLY < <(compgen -W "$names" -- "$2")
}

# Sets the caller's `names` to the long options and the subcommands of its `command`.
_ldfs_read_names() {
  names=$("${command[@]}" --help 2>/dev/null |
    sed -nE 's/^  (-.,)?(--[a-z0-9-]+).*/\2/p; /^Subcommands:/,/^$/s/^  ([a-z-]+).*/\1/p')
}

complete -o default -F _ldfs ldfs
