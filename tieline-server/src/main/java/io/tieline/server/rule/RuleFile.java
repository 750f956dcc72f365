package io.tieline.server.rule;

import io.tieline.api.ActorAddress;
import io.tieline.csv.CsvException;
import io.tieline.engine.rule.book.Restoration;
import io.tieline.engine.rule.book.Rule;
import io.tieline.server.configuration.YamlSection;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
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
        "shed_effect_ms",
        "below",
        "restore",
        "restore_hold_ms",
        "min_shed_ms",
        "restore_spread_ms",
        "webhook_secret_file");
    long threshold = section.getValue(shedKey, RuleFile::parseInteger);
    long restoreThreshold = section.getValue(restoreKey, RuleFile::parseInteger);
    if (shedsAbove ? restoreThreshold >= threshold : restoreThreshold <= threshold) {
      throw section.createError(
          restoreKey, "must be " + (shedsAbove ? "less" : "greater") + " than " + shedKey);
    }
    boolean armed = section.getValue("mode", RuleFile::parseMode, false);
    ActorAddress view = section.getValue("view", ActorAddress::parse);
    boolean wildcard = view.id().equals(Rule.WILDCARD_ID);
    if (section.hasValue("below") && !wildcard) {
      throw section.createError("below", "requires a view such as transformer/*");
    }
    int holdMs = section.getValue("hold_ms", text -> parseDuration(text, 0));
    return new Rule(
        section.getValue("name", RuleFile::parseName),
        view,
        section.getValue("field", text -> text, "power_w"),
        threshold,
        restoreThreshold,
        holdMs,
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
            "shed_effect_ms", text -> parseDuration(text, 0), Rule.DEFAULT_SHED_EFFECT_MS),
        parseRestoration(section, holdMs, wildcard),
        section.hasValue("webhook_secret_file") ? readWebhookSecret(section) : "",
        section.hasValue("below") ? section.getValue("below", ActorAddress::parse) : null);
  }

  private static Restoration parseRestoration(YamlSection section, int holdMs, boolean wildcard) {
    boolean manual = section.getValue("restore", RuleFile::parseManualRestore, false);
    for (String key : List.of("restore_hold_ms", "min_shed_ms", "restore_after_ms")) {
      if (manual && section.hasValue(key)) {
        throw section.createError(key, "has no effect with 'restore: manual'");
      }
    }
    return new Restoration(
        section.getValue("restore_hold_ms", text -> parseDuration(text, 0), holdMs),
        section.getValue("min_shed_ms", text -> parseDuration(text, 0), 0),
        section.getValue(
            "restore_spread_ms",
            text -> parseDuration(text, 0),
            wildcard ? Restoration.DEFAULT_WILDCARD_SPREAD_MS : 0),
        manual);
  }

  private static boolean parseManualRestore(String text) {
    if (!text.equals("automatic") && !text.equals("manual")) {
      throw new IllegalArgumentException(
          "expected automatic or manual, got " + CsvException.quoteText(text));
    }
    return text.equals("manual");
  }

  /** No message quotes the file's content. */
  private static String readWebhookSecret(YamlSection section) {
    if (!section.hasValue("webhook")) {
      throw section.createError("webhook_secret_file", "requires a webhook");
    }
    Path file = section.getPath("webhook_secret_file");
    String content;
    try (InputStream input = Files.newInputStream(file)) {
      content =
          new String(input.readNBytes(1_024), StandardCharsets.UTF_8).replaceFirst("^\\uFEFF", "");
    } catch (IOException exception) {
      throw section.createError("webhook_secret_file", file + " is not a readable file");
    }
    if (!content.matches("[!-~]{16,256}(\r?\n)?")) {
      throw section.createError(
          "webhook_secret_file",
          file + " must have one line of 16 to 256 ASCII characters without spaces");
    }
    return content.strip();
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
    if (text.equals(".") || text.equals("..")) {
      throw new IllegalArgumentException(
          "must not be '.' or '..', which clients remove from a URL");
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
