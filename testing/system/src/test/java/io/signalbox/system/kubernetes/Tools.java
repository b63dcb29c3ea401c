package io.signalbox.system.kubernetes;

import io.signalbox.system.clients.Programs;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Objects;

/** Helm and Kubernetes, as {@code bin/install-test-clients} leaves them. */
final class Tools {
  static final Path CHART = Path.of("../../packaging/helm/signalbox").toAbsolutePath().normalize();

  private Tools() {}

  /** One of Kubernetes' programs, or etcd. KUBERNETES_BIN names another folder for all of them. */
  static Path program(String name) {
    String installed = name.equals("helm") ? "target/helm/bin" : "target/kubernetes/bin";
    return Path.of(Objects.requireNonNullElse(System.getenv("KUBERNETES_BIN"), installed), name)
        .toAbsolutePath();
  }

  /** The output of a program that has to succeed. */
  static String run(Object... words) {
    try {
      return Programs.run(Programs.command(words));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
