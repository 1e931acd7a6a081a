apiVersion: v2
name: skerry
description: A time-series store with a replicated log, on an S3 bucket
version: 0.10.0
appVersion: 0.10.0
