package io.signalbox.cli.common;

import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import com.google.gson.JsonObject;
import com.google.gson.JsonSerializer;
import java.util.Optional;

/** Writes records as JSON. An {@link Optional} is its value, or is left out. */
public final class Json {
  private static final Gson GSON =
      new GsonBuilder()
          .registerTypeAdapter(
              Optional.class,
              (JsonSerializer<Optional<?>>)
                  (value, _, context) -> context.serialize(value.orElse(null)))
          .disableHtmlEscaping()
          .create();

  private Json() {}

  public static String of(Record value) {
    return GSON.toJson(value);
  }

  /** The same, with one more field. */
  public static String of(Record value, String name, Record more) {
    JsonObject object = GSON.toJsonTree(value).getAsJsonObject();
    object.add(name, GSON.toJsonTree(more));
    return GSON.toJson(object);
  }

  /** Reads back a record that has no {@link Optional}. */
  public static <T extends Record> T parse(String text, Class<T> type) {
    return GSON.fromJson(text, type);
  }
}
