# Workers of the Helm release "chainps", in its namespace. See docs/kubernetes.md.
apiVersion: batch/v1
kind: Job
metadata:
  name: train
spec:
  completionMode: Indexed # Derive each worker_id from $JOB_COMPLETION_INDEX, so that a new pod resumes at last_step.
  completions: 2
  parallelism: 2
  template:
    spec:
      restartPolicy: Never
      containers:
        - name: worker
          image: trainer
          command: [python, train.py]
          env:
            - {name: CHAINPS_CLUSTER, value: /etc/chainps/cluster.toml}
          volumeMounts:
            - {name: chainps, mountPath: /etc/chainps}
      volumes:
        - name: chainps
          projected:
            sources:
              - configMap: {name: chainps}
              - secret: {name: chainps}
