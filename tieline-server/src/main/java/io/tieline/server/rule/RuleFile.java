package io.tieline.server.rule;

import io.tieline.api.ActorAddress;
import io.tieline.csv.CsvException;
import io.tieline.engine.rule.Rule;
import io.tieline.server.configuration.YamlSection;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Reads a YAML file of rules. Errors name the line and key. */
public final class RuleFile {
  private static final int DEFAULT_EXPIRY_MS = 5_000;
  private static final int MAX_DURATION_MS = 86_400_000;

  private RuleFile() {}

  public static List<Rule> read(Path file) throws IOException {
    YamlSection root = YamlSection.read(file);
    root.checkKeys("rules");
    if (!root.hasValue("rules")) {
      throw root.createError("rules", "a list is required; 'rules: []' removes all rules");
    }
    List<Rule> rules = new ArrayList<>();
    Set<String> names = new HashSet<>();
    for (YamlSection section : root.getList("rules", YamlSection.class)) {
      Rule rule = parseRule(section);
      if (!names.add(rule.name())) {
        throw section.createError("name", "another rule has this name");
      }
      rules.add(rule);
    }
    return rules;
  }

  private static Rule parseRule(YamlSection section) {
    boolean shedsAbove = !section.hasValue("shed_below");
    if (!shedsAbove && section.hasValue("shed_above")) {
      throw section.createError("shed_below", "a rule has shed_above or shed_below, not both");
    }
    String shedKey = shedsAbove ? "shed_above" : "shed_below";
    String restoreKey = shedsAbove ? "restore_below" : "restore_above";
    section.checkKeys(
        "name",
        "view",
        "field",
        shedKey,
        restoreKey,
        "hold_ms",
        "mode",
        "webhook",
        "webhook_ca_file",
        "expiry_ms",
        "max_held_percent",
        "max_clock_lag_ms",
        "accept_unproven",
        "restore_after_ms",
        "shed_effect_ms");
    long threshold = section.getValue(shedKey, RuleFile::parseInteger);
    long restoreThreshold = section.getValue(restoreKey, RuleFile::parseInteger);
    if (shedsAbove ? restoreThreshold >= threshold : restoreThreshold <= threshold) {
      throw section.createError(
          restoreKey, "must be " + (shedsAbove ? "less" : "greater") + " than " + shedKey);
    }
    boolean armed = section.getValue("mode", RuleFile::parseMode, false);
    return new Rule(
        section.getValue("name", RuleFile::parseName),
        section.getValue("view", ActorAddress::parse),
        section.getValue("field", text -> text, "power_w"),
        threshold,
        restoreThreshold,
        section.getValue("hold_ms", text -> parseDuration(text, 0)),
        armed,
        armed || section.hasValue("webhook")
            ? section.getValue("webhook", RuleFile::parseWebhook)
            : "",
        section.getValue("expiry_ms", text -> parseDuration(text, 1_000), DEFAULT_EXPIRY_MS),
        section.getValue("max_held_percent", RuleFile::parsePercent, Rule.DEFAULT_MAX_HELD_PERCENT),
        section.getValue(
            "max_clock_lag_ms", RuleFile::parseClockLag, Rule.DEFAULT_MAX_CLOCK_LAG_MS),
        section.hasValue("webhook_ca_file") ? readWebhookCa(section) : "",
        section.getValue("accept_unproven", RuleFile::parseBoolean, false),
        section.getValue(
            "restore_after_ms", text -> parseDuration(text, 1_000), Rule.DEFAULT_RESTORE_AFTER_MS),
        section.getValue(
            "shed_effect_ms", text -> parseDuration(text, 0), Rule.DEFAULT_SHED_EFFECT_MS));
  }

  private static String readWebhookCa(YamlSection section) {
    if (!section.getValue("webhook", text -> text.startsWith("https://"), false)) {
      throw section.createError("webhook_ca_file", "requires a webhook with an https URL");
    }
    Path file = section.getPath("webhook_ca_file");
    return section.getValue("webhook_ca_file", text -> WebhookTrust.readCertificates(file));
  }

  private static int parsePercent(String text) {
    if (!text.matches("100|[0-9]{1,2}")) {
      throw new IllegalArgumentException(
          "expected an integer from 0 to 100, got " + CsvException.quoteText(text));
    }
    return Integer.parseInt(text);
  }

  private static long parseClockLag(String text) {
    if (!text.matches("[0-9]{1,18}") || Long.parseLong(text) < Rule.DEFAULT_MAX_CLOCK_LAG_MS) {
      throw new IllegalArgumentException(
          "expected at least %d ms, got %s"
              .formatted(Rule.DEFAULT_MAX_CLOCK_LAG_MS, CsvException.quoteText(text)));
    }
    return Long.parseLong(text);
  }

  private static String parseName(String text) {
    if (!ActorAddress.isValidId(text)) {
      throw new IllegalArgumentException(
          "expected at most " + ActorAddress.MAX_ID_BYTES + " bytes");
    }
    return text;
  }

  private static long parseInteger(String text) {
    if (!text.matches("-?[0-9]{1,18}")) {
      throw new IllegalArgumentException(
          "expected an integer in the field's unit, got " + CsvException.quoteText(text));
    }
    return Long.parseLong(text);
  }

  private static int parseDuration(String text, int minimumMs) {
    long durationMs = parseInteger(text);
    if (durationMs < minimumMs || durationMs > MAX_DURATION_MS) {
      throw new IllegalArgumentException(
          "expected " + minimumMs + " to " + MAX_DURATION_MS + " ms, got " + durationMs);
    }
    return (int) durationMs;
  }

  private static boolean parseBoolean(String text) {
    if (!text.equals("true") && !text.equals("false")) {
      throw new IllegalArgumentException(
          "expected true or false, got " + CsvException.quoteText(text));
    }
    return text.equals("true");
  }

  private static boolean parseMode(String text) {
    if (!text.equals("shadow") && !text.equals("armed")) {
      throw new IllegalArgumentException(
          "expected shadow or armed, got " + CsvException.quoteText(text));
    }
    return text.equals("armed");
  }

  private static String parseWebhook(String text) {
    if (!isWebhookUrl(text)) {
      throw new IllegalArgumentException(
          "expected an http or https URL of at most 1000 characters, with a valid port and without a user name");
    }
    return text;
  }

  /** The parser's own message would repeat the URL, which may hold a secret. */
  private static boolean isWebhookUrl(String text) {
    try {
      URI url = new URI(text);
      return url.getHost() != null
          && url.getUserInfo() == null
          && url.getPort() != 0
          && url.getPort() <= 65_535
          && text.matches("https?://.{1,1000}");
    } catch (URISyntaxException exception) {
      return false;
    }
  }
}
