# UNTESTED: this file has never been applied. docs/guides/install.md describes its use.
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: relaymem-NODE_ID }
spec:
  serviceName: relaymem
  replicas: 1
  selector: { matchLabels: { app: relaymem, node: "NODE_ID" } }
  template:
    metadata: { labels: { app: relaymem, node: "NODE_ID" } }
    spec:
      # The group makes the secret's files and the volume accessible to the image's user.
      securityContext: { runAsUser: 10001, runAsGroup: 10001, fsGroup: 10001, fsGroupChangePolicy: OnRootMismatch }
      enableServiceLinks: false
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: { matchLabels: { app: relaymem } }
      containers:
        - name: node
          image: relaymem
          args: [node, --config, /etc/relaymem/node.json]
          startupProbe: { httpGet: { path: /health/live, port: 7411, scheme: HTTPS }, periodSeconds: 2, failureThreshold: 90 }
          livenessProbe: { httpGet: { path: /health/live, port: 7411, scheme: HTTPS }, timeoutSeconds: 5, failureThreshold: 6 }
          readinessProbe: { httpGet: { path: /health, port: 7411, scheme: HTTPS }, periodSeconds: 2 }
          volumeMounts:
            - { name: config, mountPath: /etc/relaymem, readOnly: true }
            - { name: data, mountPath: /var/lib/relaymem }
      volumes:
        # Mode 0440. A node refuses secrets with the default mode, 0644.
        - { name: config, secret: { secretName: relaymem-NODE_ID, defaultMode: 288 } }
        - { name: data, persistentVolumeClaim: { claimName: relaymem-NODE_ID } }
