# UNTESTED: this file has never been applied. docs/guides/install.md describes its use.
apiVersion: v1
kind: PersistentVolumeClaim
metadata: { name: relaymem-NODE_ID }
spec:
  accessModes: [ReadWriteOnce]
  resources: { requests: { storage: 10Gi } }
---
apiVersion: batch/v1
kind: Job
metadata: { name: relaymem-init-NODE_ID }
spec:
  backoffLimit: 0
  template:
    spec:
      restartPolicy: Never
      # The group makes the secret's files and the volume accessible to the image's user.
      securityContext: { runAsUser: 10001, runAsGroup: 10001, fsGroup: 10001, fsGroupChangePolicy: OnRootMismatch }
      containers:
        - name: init-node
          image: relaymem
          args: [fleet, init-node, --config, /etc/relaymem/node.json]
          volumeMounts:
            - { name: config, mountPath: /etc/relaymem, readOnly: true }
            - { name: data, mountPath: /var/lib/relaymem }
      volumes:
        # Mode 0440. A node refuses secrets with the default mode, 0644.
        - { name: config, secret: { secretName: relaymem-NODE_ID, defaultMode: 288 } }
        - { name: data, persistentVolumeClaim: { claimName: relaymem-NODE_ID } }
