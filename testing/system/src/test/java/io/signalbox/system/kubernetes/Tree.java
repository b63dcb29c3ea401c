package io.signalbox.system.kubernetes;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonNull;
import com.google.gson.JsonObject;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** JSON that is read by paths such as {@code metadata.name}. Whatever is missing reads as empty. */
record Tree(JsonElement json) {
  Tree at(String path) {
    JsonElement at = json;
    for (String field : path.split("\\.", -1)) {
      at =
          at instanceof JsonObject object && object.has(field)
              ? object.get(field)
              : JsonNull.INSTANCE;
    }
    return new Tree(at);
  }

  boolean has(String path) {
    return !at(path).json.isJsonNull();
  }

  String text() {
    return json.isJsonNull() ? "" : json.getAsString();
  }

  String text(String path) {
    return at(path).text();
  }

  int number(String path) {
    return has(path) ? at(path).json.getAsInt() : 0;
  }

  List<Tree> list(String path) {
    return at(path).json instanceof JsonArray all
        ? all.asList().stream().map(Tree::new).toList()
        : List.of();
  }

  Map<String, String> map(String path) {
    Map<String, String> texts = new TreeMap<>();
    if (at(path).json instanceof JsonObject object) {
      object.asMap().forEach((key, value) -> texts.put(key, value.getAsString()));
    }
    return texts;
  }
}
