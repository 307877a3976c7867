# Example Prometheus alert rules. They assume that the scrape job is named "ldfs".
groups:
  - name: ldfs
    rules:
      - alert: LdfsUnavailable
        expr: max(ldfs_cluster_health) == 2
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "Some data cannot be read or written. Run `ldfs status`."}
      - alert: LdfsNoLeader
        expr: absent(ldfs_manager_leader == 1)
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "No manager leads, so opens and failovers wait."}
      - alert: LdfsWritesRefusedForSpace
        expr: increase(ldfs_server_no_space_errors_total[15m]) > 0
        labels: {severity: critical}
        annotations: {summary: "Writes to {{ $labels.instance }} fail with ENOSPC."}
      - alert: LdfsSpaceLow
        expr: ldfs_server_available_bytes / ldfs_server_capacity_bytes < 0.15
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has less than 15% of its space left."}
      - alert: LdfsDegraded
        expr: max(ldfs_cluster_groups{state="degraded"}) > 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} groups lack a copy. Run `ldfs status`."}
      - alert: LdfsServerDown
        expr: max by (server) (ldfs_cluster_server_up) == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.server }} is down or evicted."}
      - alert: LdfsManagerWaiting
        expr: ldfs_manager_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} waits for etcd. Its log says why."}
      - alert: LdfsNodeUnreachable
        expr: up{job="ldfs"} == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not answer."}
      - alert: LdfsRepeatedEvictions
        expr: sum(increase(ldfs_manager_evictions_total[1h])) > 2
        labels: {severity: warning}
        annotations: {summary: "Servers are evicted repeatedly. Look for a slow disk or link."}
      - alert: LdfsDiskCorruption
        expr: increase(ldfs_server_repaired_bytes_total[1d]) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} repaired corrupt data. Check its disk."}
      - alert: LdfsDiskFailed
        expr: ldfs_server_failed_disks > 0
        labels: {severity: warning}
        annotations: {summary: "A disk of {{ $labels.instance }} is out of service. See its log."}
      - alert: LdfsManagerDataDamaged
        expr: increase(ldfs_manager_damage_total[1d]) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} found its etcd data damaged. Check its disk."}
      - alert: LdfsMetadataSpaceLow
        expr: ldfs_manager_metadata_bytes / ldfs_manager_metadata_limit_bytes > 0.85
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The metadata is above 85% of metadata_limit."}
      - alert: LdfsQuotaNearlyUsed
        expr: >-
          ldfs_quota_used_bytes / ldfs_quota_limit_bytes > 0.9
          or ldfs_quota_used_files / ldfs_quota_limit_files > 0.9
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.kind }} {{ $labels.id }} is above 90% of its quota. Run `ldfs quota show`."
      - alert: LdfsWritesRefusedForQuota
        expr: sum(increase(ldfs_server_quota_errors_total[15m])) > 0
        labels: {severity: warning}
        annotations: {summary: "Writes fail with EDQUOT. Run `ldfs quota show`."}
