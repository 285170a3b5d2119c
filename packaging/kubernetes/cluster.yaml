# UNTESTED: this file has never been applied. docs/guides/install.md describes its use.
apiVersion: v1
kind: Service
metadata: { name: relaymem }
spec:
  clusterIP: None
  # No node is ready before it has reached a quorum by these names.
  publishNotReadyAddresses: true
  selector: { app: relaymem }
  ports:
    - { name: resp, port: 7401 }
    - { name: http, port: 7411 }
    - { name: peer, port: 7421 }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: relaymem }
spec:
  maxUnavailable: 1
  selector: { matchLabels: { app: relaymem } }
