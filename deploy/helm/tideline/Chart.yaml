apiVersion: v2
name: tideline
description: One ordered, replicated, append-only log
version: 0.3.0
appVersion: 0.3.0
kubeVersion: ">=1.31.0-0" # For ordinals that start at 1, and the pod-index label.
