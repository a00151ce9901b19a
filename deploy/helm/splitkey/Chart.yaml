apiVersion: v2
name: splitkey
description: One Splitkey operator, a pool's page and metrics, or both
type: application
version: 0.5.0
appVersion: v0.5.0
kubeVersion: ">=1.29.0-0" # for ReadWriteOncePod, and for TCP and UDP on one load balancer
home: https://github.com/splitkey/splitkey
