package dev.anabranch.cli;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Strings;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Left-aligned columns under a header row. */
public final class TextTable {
  private static final int COLUMN_GAP = 2;

  private final List<List<String>> rows = new ArrayList<>();
  private final int[] columnWidths;

  public TextTable(String... headers) {
    columnWidths = new int[headers.length];
    addRow((Object[]) headers);
  }

  public void addRow(Object... cells) {
    checkArgument(
        cells.length == columnWidths.length,
        "row has %s cells, expected %s",
        cells.length,
        columnWidths.length);
    List<String> row = Arrays.stream(cells).map(String::valueOf).toList();
    for (int column = 0; column < columnWidths.length; column++) {
      columnWidths[column] = Math.max(columnWidths[column], row.get(column).length());
    }
    rows.add(row);
  }

  public void print(PrintWriter output) {
    for (List<String> row : rows) {
      StringBuilder line = new StringBuilder();
      for (int column = 0; column < columnWidths.length; column++) {
        line.append(Strings.padEnd(row.get(column), columnWidths[column] + COLUMN_GAP, ' '));
      }
      output.println(line.toString().stripTrailing());
    }
  }
}
