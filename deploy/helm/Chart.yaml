apiVersion: v2
name: tidewater
description: A Tidewater mesh, with one listed relay at each site and joined relays that follow the load
version: 0.1.0
kubeVersion: ">=1.23.0-0"
