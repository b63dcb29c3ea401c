apiVersion: v2
name: signalbox
description: A coordination service that speaks ZooKeeper's protocol and scales out.
type: application
version: 0.6.1
appVersion: 0.6.1
kubeVersion: ">=1.28.0-0"
