# Open: `expired_certificates_unseen`

Found by an independent test, whose note follows. No fix has been tried. [Its script](../testing/known-bugs/scripts/expired_certificates_unseen.py) shows it.

- Kind: all writes stop during the documented renewal, and neither the problems nor the log name the cause. No point is lost. Akin to `wrong_certificate_stops_writes_later`, but a check at start does not reach it.
- Trigger: the nodes' certificates expire while they run, and are then renewed in the runbook's order (log, storage, controller, gateway).
- Expected: refusing an expired certificate is right, but it should be listed as a problem, before and after.
- Got: after the expiry every node is ready and `/admin/problems` is empty. Each renewed storage node never gets ready, since it cannot dial the controller, so the runbook's "wait for `/ready`" never ends. Once the last is restarted, writes get 503,
  with the remedy "Start or undrain a storage node, or mend the object store". The log says only "SSLHandshakeException: General OpenSslEngine problem". In a run with two storage nodes, writes came back when the controllers were renewed, and all acknowledged points were there.
- Runs: 2 of 2, and that run. Control (renewed in time): holds.
- Cause: nothing looks at a certificate's dates after `Tls.load`. The refusal that is logged is the outer exception, without its cause.
- Fix: list a problem, and export a metric with an alert, when a node's own certificate has expired or soon will. Log the handshake's root cause. Say in the runbook that after an expiry the controllers go first.
