# 7414. An app needed the domain's certificate

**Found by** a tester's check of d443cf2e. With `--domain` and no certificate yet, an app with no peers played nothing. It speaks TLS to port 443, and every handshake failed.

**The fix.** For a free stream it then connects in the clear, as it does to any other port. The video is signed, and there is no ticket to see. A paid stream never does, nor does a request to an edge. Nor does the viewer with which `check` tries HTTPS, which at first did, and so passed a server with no certificate.

**Tests.** `only_a_free_stream_goes_on_in_the_clear_when_its_origin_has_no_certificate`, and `operations/apps_on_http_need_the_domains_certificate.py`.
