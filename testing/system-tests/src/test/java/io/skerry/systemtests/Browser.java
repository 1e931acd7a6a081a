package io.skerry.systemtests;

import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.Programs;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.WebSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** One tab of a headless Chromium, driven through its DevTools protocol. */
final class Browser implements AutoCloseable {
  private static final JsonMapper JSON = new JsonMapper();
  private static final int CONTROL = 2;

  private final HttpClient http = HttpClient.newHttpClient();
  private final Map<Integer, CompletableFuture<JsonNode>> calls = new ConcurrentHashMap<>();
  private final List<String> requests = new CopyOnWriteArrayList<>();
  private final List<String> exceptions = new CopyOnWriteArrayList<>();
  private final Programs.Running chromium;
  private final WebSocket socket;
  private boolean pressed;

  Browser(Path dir) throws IOException, InterruptedException {
    Path profile = Files.createTempDirectory(dir, "browser");
    chromium =
        Programs.start(
            dir.resolve("chromium.log"),
            List.of(
                "chromium",
                "--headless",
                "--no-sandbox",
                "--disable-gpu",
                "--disable-dev-shm-usage",
                "--disable-background-networking",
                "--disable-component-update",
                "--no-proxy-server",
                "--host-resolver-rules=MAP * ~NOTFOUND , EXCLUDE 127.0.0.1",
                "--remote-debugging-port=0",
                "--user-data-dir=" + profile,
                "about:blank"));
    Path portFile = profile.resolve("DevToolsActivePort");
    Await.until("Chromium listens", () -> Files.readAllLines(portFile).size() >= 2);
    URI newTab =
        URI.create("http://127.0.0.1:" + Files.readAllLines(portFile).getFirst() + "/json/new");
    HttpRequest open =
        HttpRequest.newBuilder(newTab).PUT(HttpRequest.BodyPublishers.noBody()).build();
    JsonNode tab = JSON.readTree(http.send(open, HttpResponse.BodyHandlers.ofString()).body());
    socket =
        http.newWebSocketBuilder()
            .buildAsync(URI.create(tab.path("webSocketDebuggerUrl").asString()), new Events())
            .join();
    call("Runtime.enable", Map.of());
    call("Log.enable", Map.of());
    call("Network.enable", Map.of());
    setSize(1500, 1300);
  }

  void setSize(int width, int height) {
    call(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", width, "height", height, "deviceScaleFactor", 1, "mobile", false));
  }

  void open(URI page) throws InterruptedException {
    call("Page.navigate", Map.of("url", page.toString()));
    await("location.protocol === 'http:' && document.readyState === 'complete'");
  }

  JsonNode evaluate(String script) {
    return call("Runtime.evaluate", Map.of("expression", script, "returnByValue", true))
        .path("result")
        .path("value");
  }

  void await(String condition) throws InterruptedException {
    Await.until(condition, () -> evaluate(condition).asBoolean(false));
  }

  void awaitText(String selector, String part) throws InterruptedException {
    Await.until(selector + " shows " + part, () -> text(selector).contains(part));
  }

  String text(String selector) {
    return evaluate(find(selector) + "?.textContent").asString("");
  }

  int count(String selector) {
    return evaluate("document.querySelectorAll(" + JSON.writeValueAsString(selector) + ").length")
        .asInt();
  }

  /** Whether both ends of an element can be clicked, without scrolling sideways. */
  boolean isUncovered(String selector) {
    return evaluate(
            """
            (element => {
              if (!element || element.getBoundingClientRect().bottom < -scrollY) return false;
              scrollBy(0, element.getBoundingClientRect().top - 300);
              const { left, right, top, height } = element.getBoundingClientRect();
              return [left + 2, right - 2].every(x => element.contains(element.getRootNode().elementFromPoint(x, top + height / 2)));
            })(%s)
            """
                .formatted(find(selector)))
        .asBoolean(false);
  }

  String value(String selector) {
    return evaluate(find(selector) + ".value").asString("");
  }

  void click(String selector) {
    mouse("mousePressed", selector, 0.5);
    mouse("mouseReleased", selector, 0.5);
  }

  /** Sends a DevTools mouse event, at a fraction of the way across an element. */
  void mouse(String type, String selector, double across) {
    JsonNode box =
        evaluate(
            find(selector)
                + ".scrollIntoView({block: 'center'});"
                + find(selector)
                + ".getBoundingClientRect().toJSON()");
    double x = box.path("x").asDouble() + across * box.path("width").asDouble();
    double y = box.path("y").asDouble() + box.path("height").asDouble() / 2;
    pressed = type.equals("mousePressed") || (pressed && !type.equals("mouseReleased"));
    String button = type.equals("mouseMoved") && !pressed ? "none" : "left";
    call(
        "Input.dispatchMouseEvent",
        Map.of("type", type, "x", x, "y", y, "button", button, "clickCount", 1));
  }

  /** Replaces a field's text as a user would. */
  void fill(String selector, String text) {
    evaluate(find(selector) + ".focus()");
    call(
        "Input.dispatchKeyEvent",
        Map.of(
            "type",
            "keyDown",
            "key",
            "a",
            "windowsVirtualKeyCode",
            65,
            "modifiers",
            CONTROL,
            "commands",
            List.of("selectAll")));
    insert(text);
  }

  /** Types at the cursor. */
  void insert(String text) {
    call("Input.insertText", Map.of("text", text));
  }

  /** Replaces a field's text, and presses Enter. */
  void type(String selector, String text) {
    fill(selector, text);
    call(
        "Input.dispatchKeyEvent",
        Map.of("type", "keyDown", "key", "Enter", "windowsVirtualKeyCode", 13, "text", "\r"));
  }

  /** Presses a key that types nothing, such as ArrowLeft. */
  void press(String key, int code, boolean control) {
    int modifiers = control ? CONTROL : 0;
    call(
        "Input.dispatchKeyEvent",
        Map.of(
            "type", "keyDown", "key", key, "windowsVirtualKeyCode", code, "modifiers", modifiers));
  }

  void choose(String selector, String option) {
    evaluate(
        find(selector)
            + ".value = "
            + JSON.writeValueAsString(option)
            + ";"
            + find(selector)
            + ".dispatchEvent(new Event('change'))");
  }

  /** Waits until the page has asked for a path so many more times. */
  void awaitRequests(String path, int more) throws InterruptedException {
    LongSupplier asked = () -> requests.stream().filter(url -> url.endsWith(path)).count();
    long goal = asked.getAsLong() + more;
    Await.until("the page asks for " + path, () -> asked.getAsLong() >= goal);
  }

  void screenshot(Path file) throws IOException {
    String picture = call("Page.captureScreenshot", Map.of()).path("data").asString();
    Files.write(file, Base64.getDecoder().decode(picture));
  }

  /** Every URL that the page has asked for. */
  List<String> requests() {
    return requests;
  }

  /** What the page's scripts have thrown, and what its security policy has refused. */
  List<String> exceptions() {
    return exceptions;
  }

  @Override
  public void close() {
    http.shutdownNow();
    chromium.close();
  }

  /** "A >> B" is B within the shadow root of A. */
  private static String find(String selector) {
    return Stream.of(selector.split(" >> "))
        .map(part -> ".querySelector(" + JSON.writeValueAsString(part) + ")")
        .collect(Collectors.joining(".shadowRoot?", "document", ""));
  }

  private JsonNode call(String method, Map<String, ?> parameters) {
    int id = calls.size() + 1;
    CompletableFuture<JsonNode> answer = new CompletableFuture<>();
    calls.put(id, answer);
    String message =
        JSON.writeValueAsString(Map.of("id", id, "method", method, "params", parameters));
    socket.sendText(message, true).join();
    return answer.orTimeout(2, TimeUnit.MINUTES).join().path("result");
  }

  private final class Events implements WebSocket.Listener {
    private final StringBuilder text = new StringBuilder();

    @Override
    public CompletionStage<?> onText(WebSocket from, CharSequence part, boolean last) {
      text.append(part);
      if (last) {
        JsonNode message = JSON.readTree(text.toString());
        text.setLength(0);
        JsonNode details = message.path("params");
        switch (message.path("method").asString("")) {
          case "" -> calls.get(message.path("id").asInt()).complete(message);
          case "Network.requestWillBeSent" ->
              requests.add(details.path("request").path("url").asString());
          case "Runtime.exceptionThrown" -> exceptions.add(details.toString());
          case "Log.entryAdded" -> {
            // Chromium's own editing tries to style replaced text, with no script behind it.
            boolean byEditing =
                details.at("/entry/text").asString("").startsWith("Applying inline style")
                    && details.at("/entry/stackTrace").isMissingNode();
            if (details.at("/entry/source").asString("").equals("security") && !byEditing) {
              exceptions.add(details.toString());
            }
          }
          default -> {}
        }
      }
      from.request(1);
      return null;
    }
  }
}
