# Scrapes a Tidewave cluster. Beside this file, run: tidewave targets --config .../cluster.toml > targets.json
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: tidewave
    file_sd_configs:
      - files: [targets.json]
    # A cluster on many machines is scraped under mutual TLS. Copy these three from the operator's secrets/.
    # tls_config:
    #   ca_file: authority.pem
    #   cert_file: machine.pem
    #   key_file: machine.key
