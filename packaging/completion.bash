# shellcheck shell=bash
# Completes subcommands, options and their choices from the help text of the command typed so far.
_ldfs() {
  local command=("${1/#\~\//$HOME/}") word help names option_line
  _ldfs_read_help
  for word in "${COMP_WORDS[@]:1:COMP_CWORD-1}"; do
    if [[ $word != -* ]] && grep -qxF -- "$word" <<<"$names"; then
      command+=("$word")
      _ldfs_read_help
    fi
  done
  [[ $2 == -* ]] || names=$(grep -v '^-' <<<"$names")
  # One space separates an option from the name of its value, as in "--role TEXT:{user,node}".
  if [[ $3 =~ ^--[a-z-]+$ ]] && option_line=$(grep -E "^  (-.,)?$3 [^ ]" <<<"$help"); then
    names=$(sed -nE 'y/,/ /; s/.*:\{([^}]*)\}.*/\1/p' <<<"$option_line")
  fi
  mapfile -t COMPREPLY < <(compgen -W "$names" -- "$2")
}

# Sets the caller's `help` to the help text of its `command`, and `names` to the long options and the
# subcommands in that text.
_ldfs_read_help() {
  help=$("${command[@]}" --help 2>/dev/null)
  names=$(sed -nE 's/^  (-.,)?(--[a-z0-9-]+).*/\2/p; /^Subcommands:/,/^$/s/^  ([a-z-]+).*/\1/p' \
    <<<"$help")
}

complete -o default -F _ldfs ldfs
