# Replace manager-a, manager-b and manager-c with the managers' hosts. The managers list the servers.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: chainps-manager
    static_configs:
      - targets: ["manager-a:7101", "manager-b:7101", "manager-c:7101"]
  - job_name: chainps-server
    http_sd_configs:
      - url: http://manager-a:7101/targets
      - url: http://manager-b:7101/targets
      - url: http://manager-c:7101/targets
