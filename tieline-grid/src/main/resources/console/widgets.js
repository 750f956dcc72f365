// Widgets write users' text only through textContent. Each has an element and refreshes it in place.
/** @typedef {{ element: Element, refresh: () => void }} Widget */

/** How long rows keep their positions after the pointer has moved over them. */
const POINTER_PAUSE_MS = 1500;

/** A pointer that keeps moving delays the rows by at most this long. */
const MAX_POINTER_DELAY_MS = 2000;

/** @param {string} id */
export function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/** @param {string} id @param {string} field @param {(text: string) => void} listener */
export function addSubmitListener(id, field, listener) {
  const form = /** @type {HTMLFormElement} */ (getElement(id));
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    listener(String(new FormData(form).get(field)).trim());
  });
}

/** @param {string} tag @param {string} className @param {(Element | Widget | string)[]} children @returns {Widget} */
export function createWidget(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(
    ...children.map((child) => (typeof child === "string" || child instanceof Element ? child : child.element)),
  );
  const widgets = children.filter((child) => typeof child !== "string" && "refresh" in child);
  return {
    element,
    refresh: () => {
      for (const widget of widgets) widget.refresh();
    },
  };
}

/** @param {Element} element @param {string} text */
export function setText(element, text) {
  if (element.textContent !== text) element.textContent = text;
}

/** @param {string} tag @param {string} className @param {() => string} getText @returns {Widget} */
export function createText(tag, className, getText) {
  const { element } = createWidget(tag, className);
  return { element, refresh: () => setText(element, getText()) };
}

/** Runs `action` before each refresh of the widget. @param {(element: Element) => void} action @param {Widget} widget @returns {Widget} */
export function addAction(action, { element, refresh }) {
  return {
    element,
    refresh: () => {
      action(element);
      refresh();
    },
  };
}

/** Keeps the widget's data-status attribute current. @param {() => string} getStatus @param {Widget} widget */
export function addStatus(getStatus, widget) {
  return addAction((element) => element.setAttribute("data-status", getStatus()), widget);
}

/** @param {() => string} getStatus @param {() => string} getText */
export function createBadge(getStatus, getText) {
  return addStatus(getStatus, createText("span", "badge", getText));
}

/** Links to the page of a view. @param {() => string} getName */
export function createLink(getName, getLabel = getName) {
  return addAction(
    (element) => element.setAttribute("href", `#view=${encodeURIComponent(getName())}`),
    createText("a", "", getLabel),
  );
}

/** Puts `children` in order. Moving an element would take its focus, so the others move around that one. @param {Element} parent @param {Element[]} children */
function arrangeChildren(parent, children) {
  let next = parent.firstElementChild;
  for (const child of children) {
    if (child === next || child.contains(document.activeElement)) next = child.nextElementSibling;
    else parent.insertBefore(child, next);
  }
}

/**
 * Has one child for each item, which lives as long as its key is listed. No child moves under a pressed pointer, and seldom under a moving one.
 * @template T
 * @param {string} tag
 * @param {string} className
 * @param {() => T[]} listItems
 * @param {(item: T) => string} getKey
 * @param {(getItem: () => T) => Widget} createChild
 * @returns {Widget}
 */
export function createList(tag, className, listItems, getKey, createChild) {
  const { element } = createWidget(tag, className);
  /** @type {Map<string, { state: { item: T }, widget: Widget }>} */
  let children = new Map();
  let pointerTimeMs = -Infinity;
  let arrangeTimeMs = -Infinity;
  element.addEventListener("pointermove", () => {
    pointerTimeMs = performance.now();
  });
  /** @param {{ item: T }} state */
  const createEntry = (state) => ({ state, widget: createChild(() => state.item) });
  const refresh = () => {
    const items = new Map(listItems().map((item) => [getKey(item), item]));
    const nowMs = performance.now();
    const paused =
      (nowMs - pointerTimeMs < POINTER_PAUSE_MS && nowMs - arrangeTimeMs < MAX_POINTER_DELAY_MS) ||
      element.matches(":active");
    // Without a common key, the items are another page.
    if (!paused || ![...items.keys()].some((key) => children.has(key))) {
      arrangeTimeMs = nowMs;
      for (const [key, { widget }] of children) if (!items.has(key)) widget.element.remove();
      children = new Map([...items].map(([key, item]) => [key, children.get(key) ?? createEntry({ item })]));
      arrangeChildren(
        element,
        [...children.values()].map(({ widget }) => widget.element),
      );
    }
    for (const [key, { state, widget }] of children) {
      state.item = items.get(key) ?? state.item;
      widget.refresh();
    }
  };
  return { element, refresh };
}
