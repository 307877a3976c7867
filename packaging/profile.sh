# shellcheck shell=sh
# Linked from /etc/profile.d/ldfs.sh. Where byte-range locks are refused, as on an ldfs mount, Open
# MPI falls back to a shared file pointer that corrupts files. Without it, those calls fail instead.
export OMPI_MCA_sharedfp="${OMPI_MCA_sharedfp:-^individual}"
