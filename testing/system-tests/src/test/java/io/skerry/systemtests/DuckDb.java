package io.skerry.systemtests;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;

/** Reads exports as an analyst would. */
final class DuckDb {
  private DuckDb() {}

  /** Each row's cells as text, with bars between them. */
  static List<String> sql(String query) throws SQLException {
    List<String> rows = new ArrayList<>();
    try (Connection duck =
            DriverManager.getConnection("jdbc:duckdb:;autoinstall_known_extensions=false");
        Statement statement = duck.createStatement();
        ResultSet result =
            statement.executeQuery("SELECT COLUMNS(*)::VARCHAR FROM (" + query + ")")) {
      while (result.next()) {
        StringJoiner row = new StringJoiner("|");
        for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
          row.add(result.getString(column));
        }
        rows.add(row.toString());
      }
    }
    return rows;
  }
}
