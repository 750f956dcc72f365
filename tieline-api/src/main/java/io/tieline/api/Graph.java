package io.tieline.api;

import java.util.List;

/** A whole topology: every view, each listed after the views that it links. */
public record Graph(List<ViewDefinition> views) {
  public Graph {
    views = List.copyOf(views);
  }

  /** Returns the sites that own a view, in order of first use. */
  public List<String> listSites() {
    return views.stream().map(ViewDefinition::site).distinct().toList();
  }

  public long countSources() {
    return views.stream().mapToLong(view -> view.sourceIds().size()).sum();
  }
}
