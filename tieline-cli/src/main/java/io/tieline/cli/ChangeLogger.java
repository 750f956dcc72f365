package io.tieline.cli;

import io.tieline.admin.AdminSession;
import io.tieline.engine.rule.RuleOperations;
import java.io.IOException;
import java.nio.file.Path;
import org.slf4j.LoggerFactory;

/** Logs an administrator's change as an event, to which the node adds the name of the token. */
public final class ChangeLogger {
  private ChangeLogger() {}

  /**
   * Call this before the change. A failure only warns, because a change may be what repairs the
   * site.
   */
  public static void logChange(
      AdminSession session, AdminSession.Contact contact, String action, Path file)
      throws InterruptedException {
    try {
      session.runOperation(admin ->
          new RuleOperations(admin, contact.map())
              .logChange(contact.node().site(), action, String.valueOf(file.getFileName())));
    } catch (IOException exception) {
      LoggerFactory.getLogger(ChangeLogger.class)
          .warn("the event log lacks this change: {}", exception.getMessage());
    }
  }
}
