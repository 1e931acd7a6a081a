package io.skerry.runtime.store;

import io.skerry.base.env.ObjectStore.OldVersions;
import java.io.IOException;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.protocols.query.unmarshall.XmlElement;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Finds what a versioned bucket keeps of deleted objects. */
final class S3Versions {
  /** Sends a request, and returns its answer if that is the expected kind of document. */
  interface Query {
    XmlElement send(String expected, SdkHttpRequest.Builder request) throws IOException;
  }

  /** Forbidden, and not implemented. */
  private static final Set<Integer> WILL_NOT_SAY = Set.of(403, 501);

  private record Entry(String key, long modifiedMillis, boolean old) {}

  private final S3Bucket bucket;
  private final Query query;
  private volatile boolean versionSeen;

  S3Versions(S3Bucket bucket, Query query) {
    this.bucket = bucket;
    this.query = query;
  }

  void onUploaded(S3Calls.Reply reply) {
    if (reply.head().firstMatchingHeader("x-amz-version-id").isPresent()) {
      versionSeen = true;
    }
  }

  /** A bucket that has never had versions needs no permission to ask about them. */
  boolean mayExist() throws IOException {
    if (versionSeen) {
      return true;
    }
    try {
      var ask = bucket.request(SdkHttpMethod.GET).putRawQueryParameter("versioning", "");
      return !S3Calls.text(query.send("VersioningConfiguration", ask), "Status").isEmpty();
    } catch (S3Exception refusal) {
      if (WILL_NOT_SAY.contains(refusal.statusCode())) {
        return false;
      }
      throw refusal;
    }
  }

  /** A version was deleted when the next newer entry of its key was made. */
  Optional<OldVersions> under(String prefix) throws IOException {
    SdkHttpRequest.Builder list =
        bucket
            .request(SdkHttpMethod.GET)
            .putRawQueryParameter("versions", "")
            .putRawQueryParameter("prefix", prefix);
    OldVersions found = null;
    Entry newer = new Entry("", 0, false);
    List<String> marker = List.of("", "");
    while (true) {
      XmlElement page = query.send("ListVersionsResult", list);
      for (Entry entry : entriesOf(page)) {
        if (entry.old) {
          long deleted = (newer.key.equals(entry.key) ? newer : entry).modifiedMillis;
          OldVersions one = new OldVersions(deleted, deleted);
          found = found == null ? one : found.with(one);
        }
        newer = entry;
      }
      if (!S3Calls.text(page, "IsTruncated").equalsIgnoreCase("true")) {
        return Optional.ofNullable(found);
      }
      List<String> next =
          List.of(S3Calls.text(page, "NextKeyMarker"), S3Calls.text(page, "NextVersionIdMarker"));
      if (next.getFirst().isEmpty() || next.equals(marker)) {
        throw new IOException("the listing of versions is cut short, and says not where to go on");
      }
      marker = next;
      list.putRawQueryParameter("key-marker", marker.getFirst())
          .putRawQueryParameter("version-id-marker", marker.getLast());
    }
  }

  /** By key, and newest first, since some services list the delete markers apart. */
  private static List<Entry> entriesOf(XmlElement page) throws IOException {
    List<Entry> entries = new ArrayList<>();
    try {
      for (String kind : List.of("DeleteMarker", "Version")) {
        for (XmlElement element : page.getElementsByName(kind)) {
          entries.add(
              new Entry(
                  S3Calls.text(element, "Key"),
                  Instant.parse(S3Calls.text(element, "LastModified")).toEpochMilli(),
                  kind.equals("Version")
                      && !S3Calls.text(element, "IsLatest").equalsIgnoreCase("true")));
        }
      }
    } catch (DateTimeParseException unreadable) {
      throw new IOException("the listing of versions lacks a time", unreadable);
    }
    entries.sort(
        Comparator.comparing(Entry::key).thenComparingLong(entry -> -entry.modifiedMillis));
    return entries;
  }
}
