package dev.shunter.access;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPConnectionOptions;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.LDAPURL;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.extensions.StartTLSExtendedRequest;
import com.unboundid.util.ssl.HostNameSSLSocketVerifier;
import dev.shunter.configuration.ConfigurationException;
import dev.shunter.configuration.LdapConfiguration;
import dev.shunter.core.connector.TlsTrust;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * The section {@code security.ldap}, with the authorities of its file.
 *
 * @param authorityHash of the content of {@code authority_file}, or null without that key
 */
public record LdapSettings(
    LdapConfiguration keys, SSLContext tlsContext, @Nullable HashCode authorityHash) {
  private static final int TIMEOUT_MILLIS = 5000;

  /** Reads {@code authority_file}, or throws {@link ConfigurationException}. */
  public static LdapSettings load(LdapConfiguration keys) {
    Path file = keys.authorityFile();
    try {
      return new LdapSettings(
          keys,
          TlsTrust.createContext(file),
          file == null ? null : Hashing.sha256().hashBytes(Files.readAllBytes(file)));
    } catch (IllegalArgumentException | IOException exception) {
      throw new ConfigurationException("security.ldap: " + exception.getMessage());
    }
  }

  /** Returns the number of configured groups, or throws unless the server has each of them. */
  public int verifyGroups() {
    try (LDAPConnection connection = openConnection()) {
      List<String> problems = new LdapSearch(connection, keys).findGroupProblems();
      if (!problems.isEmpty()) {
        throw new ConfigurationException(problems.getFirst());
      }
      return keys.listGroups().size();
    } catch (LDAPException exception) {
      throw new ConfigurationException(String.valueOf(exception.getMessage()));
    }
  }

  /**
   * Throws {@link ConfigurationException} if {@code next} has a problem on the server that these
   * settings do not have. Settings with which the server cannot be searched accept any replacement.
   */
  public void verifyReplacement(LdapSettings next) {
    if (keys.equals(next.keys) && Objects.equals(authorityHash, next.authorityHash)) {
      return;
    }
    List<String> problems;
    try {
      problems = next.findProblems();
    } catch (LDAPException exception) {
      problems = new ArrayList<>(List.of(String.valueOf(exception.getMessage())));
    }
    if (problems.isEmpty()) {
      return;
    }
    try {
      problems.removeAll(findProblems());
    } catch (LDAPException _) {
      return;
    }
    if (!problems.isEmpty()) {
      throw new ConfigurationException("security.ldap: " + String.join("; ", problems));
    }
  }

  private List<String> findProblems() throws LDAPException {
    try (LDAPConnection connection = openConnection()) {
      LdapSearch search = new LdapSearch(connection, keys);
      List<String> problems = new ArrayList<>(search.findAttributeProblems());
      problems.addAll(search.findGroupProblems());
      return problems;
    }
  }

  /** Passwords leave the machine only over TLS. */
  LDAPConnection openConnection() throws LDAPException {
    LDAPURL url = new LDAPURL(keys.url().toString());
    boolean isTls = url.getScheme().equals("ldaps");
    LDAPConnectionOptions options = new LDAPConnectionOptions();
    options.setConnectTimeoutMillis(TIMEOUT_MILLIS);
    options.setResponseTimeoutMillis(TIMEOUT_MILLIS);
    options.setUseSynchronousMode(true);
    options.setSSLSocketVerifier(new HostNameSSLSocketVerifier(true));
    LDAPConnection connection =
        new LDAPConnection(
            isTls ? new TimeoutSocketFactory(tlsContext.getSocketFactory(), TIMEOUT_MILLIS) : null,
            options,
            url.getHost(),
            url.getPort());
    try {
      if (!isTls
          && (keys.authorityFile() != null
              || !connection.getConnectedInetAddress().isLoopbackAddress())) {
        ResultCode result =
            connection
                .processExtendedOperation(new StartTLSExtendedRequest(tlsContext))
                .getResultCode();
        if (!result.equals(ResultCode.SUCCESS)) {
          throw new LDAPException(result, "the server refused StartTLS");
        }
      }
      if (keys.bindDn() != null) {
        connection.bind(keys.bindDn(), keys.bindPassword());
      }
      return connection;
    } catch (LDAPException exception) {
      connection.close();
      throw exception;
    }
  }
}
