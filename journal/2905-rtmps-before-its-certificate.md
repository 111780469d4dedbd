# 2905. RTMPS listened before it had its certificate

Found by the outside check of 0.5.0, among the operator's tools. A restarted `--domain` origin refused an encoder that called at once. The certificate on disk was loaded with the viewers' port, which opens after the encoders'. The same held for `--tls-cert`, and for `serve`. It is now loaded before either.

The test is `a_restarted_origin_has_its_certificate_before_it_takes_encoders`.
