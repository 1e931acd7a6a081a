package io.skerry.systemtests.harness;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;

/**
 * A MinIO server on loopback, with the one bucket {@code bucket}.
 *
 * @param skerry a script that runs {@code bin/skerry} with the server's address and keys
 */
public record Minio(String url, String skerry, Programs.Running server) implements AutoCloseable {
  private static final String KEY = "a-key-for-tests";

  public static Minio start(Path dir) throws IOException, InterruptedException {
    Files.createDirectories(dir.resolve("s3/bucket"));
    String address = "127.0.0.1:" + Programs.freePort();
    String url = "http://" + address;
    Path script = dir.resolve("skerry-on-s3");
    Files.writeString(
        script,
        """
        #!/bin/sh
        export AWS_ACCESS_KEY_ID=%s AWS_SECRET_ACCESS_KEY=%s AWS_EC2_METADATA_DISABLED=true
        export AWS_ENDPOINT_URL_S3=%s
        exec '%s' "$@"
        """
            .formatted(KEY, KEY, url, Programs.skerry()));
    Files.setPosixFilePermissions(script, PosixFilePermissions.fromString("rwx------"));
    List<String> command =
        List.of(
            "env",
            "MINIO_ROOT_USER=" + KEY,
            "MINIO_ROOT_PASSWORD=" + KEY,
            "MINIO_UPDATE=off",
            "MINIO_BROWSER=off",
            "MINIO_CALLHOME_ENABLE=off",
            "minio",
            "server",
            "--certs-dir=" + dir.resolve("minio-certs"),
            "--address=" + address,
            dir.resolve("s3").toString());
    Programs.Running server = Programs.start(dir.resolve("minio.log"), command);
    Await.until(
        "MinIO is up",
        () ->
            Programs.run("curl", "-fs", "--noproxy", "*", url + "/minio/health/cluster").isEmpty());
    return new Minio(url, script.toString(), server);
  }

  @Override
  public void close() {
    server.close();
  }
}
