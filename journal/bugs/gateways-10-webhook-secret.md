# A webhook's secret reached the log (gateways-10)

**Found** by the gateways tester, a model. A receiver that echoed the request line got it into the node's log. A YAML syntax error printed
the URL's line, and port 99999 was accepted.

**Cause.** The messages of the HTTP client and of the YAML parser quote their input.

**Fix.** A failed attempt is logged by its exception's class, with the message only for connection and TLS handshake failures. YAML errors
keep their positions without the quoted lines. The port is checked.

**Cost.** Less detail on a malformed response.

**Test.** `HttpWebhookSenderTest.omitsAnEchoedRequestFromTheFailure` and `RuleFileTest.refusesAWebhookLineWithoutRepeatingIt` failed before
the fix. The script passes on real processes.
