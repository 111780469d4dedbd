# Name your own image here, then: kubectl apply -k deploy/kubernetes
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [tracker.yaml, relay.yaml]
images:
  - {name: swarmcast, newName: registry.example.org/swarmcast, newTag: slim}
