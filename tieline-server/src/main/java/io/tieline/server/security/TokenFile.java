package io.tieline.server.security;

import io.tieline.admin.security.PrivateFiles;
import io.tieline.runtime.Role;
import io.tieline.server.configuration.YamlSection;
import io.tieline.transport.ClientAdmission;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The tokens that a node accepts. The file holds only their SHA-256 digests, which suffices because
 * a token has 256 random bits; for the same reason the timing of a look-up by digest reveals
 * nothing.
 */
public final class TokenFile implements ClientAdmission.Authenticator {
  public static final String DEFAULT_NAME = "tokens.yaml";
  private static final Logger LOGGER = LoggerFactory.getLogger(TokenFile.class);
  private static final String VERSION = "1";
  private static final String NAME_PATTERN = "[\\w.@-]{1,64}";
  private static final int TOKEN_BYTES = 32;

  private record Entry(String name, Role role, String digest) {}

  private final Path file;
  private volatile Map<String, Entry> entriesByDigest;
  private volatile String reloadFailure = "";

  /** The content of the file at the last reload, if that failed. */
  private String invalidText = "";

  public TokenFile(Path file) throws IOException {
    this.file = file;
    entriesByDigest = readEntries(file);
  }

  @Override
  public @Nullable Role findRole(String token) {
    Entry entry = token.isEmpty() ? null : entriesByDigest.get(computeDigest(token));
    return entry == null ? null : entry.role();
  }

  @Override
  public String findName(String token) {
    Entry entry = entriesByDigest.get(computeDigest(token));
    return entry == null ? "" : entry.name();
  }

  /** Returns whether the last reload has read the whole file. */
  public boolean isValid() {
    return reloadFailure.isEmpty();
  }

  /**
   * Reads the file again. If it is invalid, the previous tokens that it still names stay, so that
   * an error neither locks every gateway out nor cancels a revocation.
   */
  public synchronized void reloadTokens() {
    try {
      setEntries(readEntries(file));
      reloadFailure = "";
      invalidText = "";
    } catch (IOException | IllegalArgumentException exception) {
      if (!exception.toString().equals(reloadFailure)) {
        reloadFailure = exception.toString();
        LOGGER.warn(
            "the token file is invalid, so it adds and changes no token: {}", reloadFailure);
      }
      removeUnlistedTokens();
    }
  }

  private void setEntries(Map<String, Entry> entries) {
    if (!entries.equals(entriesByDigest)) {
      entriesByDigest = entries;
      LOGGER.info("loaded {} tokens from {}", entries.size(), file);
    }
  }

  /**
   * Removes the tokens whose digest the invalid file has only in a comment, or not at all. A file
   * that has changed since the last reload may be a partial copy, and one with none of the digests
   * is no edit of the previous file. Neither removes a token.
   */
  private void removeUnlistedTokens() {
    String previousText = invalidText;
    try {
      invalidText = new String(Files.readAllBytes(file), StandardCharsets.UTF_8);
    } catch (IOException exception) {
      invalidText = "";
    }
    String content = invalidText.replaceAll("#.*", "");
    Map<String, Entry> listed =
        entriesByDigest.values().stream()
            .filter(entry -> content.contains(entry.digest()))
            .collect(Collectors.toMap(Entry::digest, entry -> entry));
    if (invalidText.equals(previousText) && !listed.isEmpty()) {
      setEntries(listed);
    }
  }

  /** Adds a new token to {@code file}, which may be absent, and returns it. */
  public static String addToken(Path file, String name, Role role) throws IOException {
    if (!name.matches(NAME_PATTERN)) {
      throw new IllegalArgumentException(
          "a token's name must match " + NAME_PATTERN + ", got '" + name + "'");
    }
    List<Entry> entries =
        new ArrayList<>(Files.exists(file) ? readEntries(file).values() : List.of());
    if (entries.stream().anyMatch(entry -> entry.name().equals(name))) {
      throw new IllegalArgumentException(
          file + " already has a token named '" + name + "'; revoke it or choose another name");
    }
    byte[] secret = new byte[TOKEN_BYTES];
    new SecureRandom().nextBytes(secret);
    String token = "tl_" + Base64.getUrlEncoder().withoutPadding().encodeToString(secret);
    entries.add(new Entry(name, role, computeDigest(token)));
    writeEntries(file, entries);
    return token;
  }

  public static void removeToken(Path file, String name) throws IOException {
    List<Entry> entries = new ArrayList<>(readEntries(file).values());
    if (!entries.removeIf(entry -> entry.name().equals(name))) {
      throw new IllegalArgumentException(
          file
              + " has no token named '"
              + name
              + "'; it has "
              + entries.stream().map(Entry::name).toList());
    }
    writeEntries(file, entries);
  }

  /** Parses the name of a role that a token can have. */
  public static Role parseRole(String text) {
    if (!List.of("ingest", "viewer", "dispatcher", "admin").contains(text)) {
      throw new IllegalArgumentException(
          "the role must be ingest, viewer, dispatcher or admin, got '" + text + "'");
    }
    return Role.valueOf(text.toUpperCase(Locale.ROOT));
  }

  private static Map<String, Entry> readEntries(Path file) throws IOException {
    YamlSection root = YamlSection.read(file);
    root.checkKeys("version", "tokens");
    if (!root.getText("version").equals(VERSION)) {
      throw root.createError("version", "this release reads version " + VERSION);
    }
    Map<String, Entry> entries = new LinkedHashMap<>();
    for (YamlSection token : root.getList("tokens", YamlSection.class)) {
      token.checkKeys("name", "role", "sha256");
      Entry entry =
          new Entry(
              token.getText("name"),
              token.getValue("role", TokenFile::parseRole),
              token.getText("sha256"));
      if (!entry.name().matches(NAME_PATTERN)) {
        throw token.createError("name", "expected a match of " + NAME_PATTERN);
      }
      if (!entry.digest().matches("[0-9a-f]{64}") || entries.put(entry.digest(), entry) != null) {
        throw token.createError(
            "sha256", "expected 64 lower-case hexadecimal digits that no other token has");
      }
    }
    return entries;
  }

  private static void writeEntries(Path file, List<Entry> entries) throws IOException {
    StringBuilder text = new StringBuilder("version: " + VERSION + "\ntokens:\n");
    for (Entry entry : entries) {
      text.append(
          "  - {name: \"%s\", role: %s, sha256: \"%s\"}\n"
              .formatted(
                  entry.name(), entry.role().name().toLowerCase(Locale.ROOT), entry.digest()));
    }
    PrivateFiles.writeText(file, text.toString());
  }

  private static String computeDigest(String token) {
    try {
      return HexFormat.of()
          .formatHex(
              MessageDigest.getInstance("SHA-256").digest(token.getBytes(StandardCharsets.UTF_8)));
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException("the JDK has no SHA-256", exception);
    }
  }
}
