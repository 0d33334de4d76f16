// @ts-check
// Updates the page in place, so that a refresh keeps scroll positions, focus and selected text.

/**
 * Makes the children of `parent` equal to `newChildren`, keeping the existing nodes where possible.
 * Elements with a `data-key` are matched by it, and the others by their order.
 *
 * @param {Element} parent
 * @param {Node[]} newChildren
 */
export function updateChildren(parent, newChildren) {
  const unmatched = Map.groupBy(parent.childNodes, getKey);
  const matches = newChildren.map((child) => unmatched.get(getKey(child))?.shift());
  [...unmatched.values()].flat().forEach((child) => child.remove());
  newChildren.forEach((newChild, index) => {
    const child = matches[index] ?? newChild;
    if (parent.childNodes[index] !== child) {
      parent.insertBefore(child, parent.childNodes[index] ?? null);
    }
    updateNode(child, newChild);
  });
}

/** @param {Node} node */
function getKey(node) {
  return `${node.nodeName} ${node instanceof Element ? node.getAttribute("data-key") : ""}`;
}

/**
 * @param {Node} node
 * @param {Node} newNode
 */
function updateNode(node, newNode) {
  if (node.isEqualNode(newNode)) {
    return;
  }
  if (!(node instanceof Element && newNode instanceof Element)) {
    node.nodeValue = newNode.nodeValue;
    return;
  }
  for (const name of new Set([...node.getAttributeNames(), ...newNode.getAttributeNames()])) {
    const value = newNode.getAttribute(name);
    if (value === null) {
      node.removeAttribute(name);
    } else if (name === "style") {
      // The content security policy forbids setting the attribute.
      /** @type {HTMLElement} */ (node).style.cssText = value;
    } else {
      node.setAttribute(name, value);
    }
  }
  updateChildren(node, [...newNode.childNodes]);
}
