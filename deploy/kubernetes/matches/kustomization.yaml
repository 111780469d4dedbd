# Name your own image here, with ffmpeg, then: kubectl apply -k deploy/kubernetes/matches
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [serve.yaml]
images:
  - {name: swarmcast, newName: registry.example.org/swarmcast, newTag: latest}
