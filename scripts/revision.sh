# shellcheck shell=bash
# Names the sources of a build, for the field `build` of a node's status.

# `git archive` replaces this placeholder by the commit; see .gitattributes.
# shellcheck disable=SC2016
readonly ARCHIVED_COMMIT='$Format:%H$'

# Prints the commit. If the sources differ from it, or name none, the hash of the sources follows.
describe_revision() {
  local commit changes sources
  sources=sources-$(hash_sources | cut -c1-8)
  if [[ -e $PROJECT_DIRECTORY/.git ]] && commit=$(git -C "$PROJECT_DIRECTORY" rev-parse --verify --quiet HEAD); then
    changes=$(git -C "$PROJECT_DIRECTORY" status --porcelain -- pom.xml '*/pom.xml' '*/src/main/*')
    printf '%s\n' "${commit:0:8}${changes:+.$sources}"
  elif [[ $ARCHIVED_COMMIT != \$* ]]; then
    printf '%s\n' "${ARCHIVED_COMMIT:0:8}"
  else
    printf '%s\n' "$sources"
  fi
}
