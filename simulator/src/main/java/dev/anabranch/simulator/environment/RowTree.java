package dev.anabranch.simulator.environment;

import dev.anabranch.cluster.storage.KeyValueReader;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** An immutable sorted map: a treap with path copying, so that a snapshot is one reference. */
final class RowTree implements KeyValueReader {
  static final RowTree EMPTY = new RowTree(null);

  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final @Nullable Node root;

  private RowTree(@Nullable Node root) {
    this.root = root;
  }

  RowTree put(byte[] key, byte[] value) {
    long hash = Arrays.hashCode(key) * HASH_MULTIPLIER;
    int priority = Long.hashCode((hash ^ (hash >>> Integer.SIZE)) * HASH_MULTIPLIER);
    return new RowTree(insertNode(root, new Node(key, value, priority, null, null)));
  }

  RowTree deleteRange(byte[] startKey, byte[] endKey) {
    return new RowTree(removeRange(root, startKey, endKey));
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    Node node = root;
    while (node != null) {
      int order = Arrays.compareUnsigned(key, node.key);
      if (order == 0) {
        return node.value.clone();
      }
      node = order < 0 ? node.left : node.right;
    }
    return null;
  }

  @Override
  public void scan(byte[] startKey, byte[] endKey, RowVisitor visitor) {
    new Scan(startKey, endKey, visitor, false).visitSubtree(root);
  }

  @Override
  public void scanReverse(byte[] startKey, byte[] endKey, RowVisitor visitor) {
    new Scan(startKey, endKey, visitor, true).visitSubtree(root);
  }

  private static Node insertNode(@Nullable Node node, Node leaf) {
    if (node == null) {
      return leaf;
    }
    int order = Arrays.compareUnsigned(leaf.key, node.key);
    if (order == 0) {
      return leaf.withChildren(node.left, node.right);
    }
    if (order < 0) {
      Node left = insertNode(node.left, leaf);
      return left.priority > node.priority
          ? left.withChildren(left.left, node.withChildren(left.right, node.right))
          : node.withChildren(left, node.right);
    }
    Node right = insertNode(node.right, leaf);
    return right.priority > node.priority
        ? right.withChildren(node.withChildren(node.left, right.left), right.right)
        : node.withChildren(node.left, right);
  }

  private static @Nullable Node removeRange(@Nullable Node node, byte[] startKey, byte[] endKey) {
    if (node == null) {
      return null;
    }
    if (Arrays.compareUnsigned(node.key, startKey) < 0) {
      return node.withChildren(node.left, removeRange(node.right, startKey, endKey));
    }
    if (Arrays.compareUnsigned(node.key, endKey) >= 0) {
      return node.withChildren(removeRange(node.left, startKey, endKey), node.right);
    }
    return mergeNodes(
        removeRange(node.left, startKey, endKey), removeRange(node.right, startKey, endKey));
  }

  private static @Nullable Node mergeNodes(@Nullable Node left, @Nullable Node right) {
    if (left == null || right == null) {
      return left == null ? right : left;
    }
    return left.priority > right.priority
        ? left.withChildren(left.left, mergeNodes(left.right, right))
        : right.withChildren(mergeNodes(left, right.left), right.right);
  }

  private record Node(
      byte[] key, byte[] value, int priority, @Nullable Node left, @Nullable Node right) {
    Node withChildren(@Nullable Node newLeft, @Nullable Node newRight) {
      return new Node(key, value, priority, newLeft, newRight);
    }
  }

  private record Scan(byte[] startKey, byte[] endKey, RowVisitor visitor, boolean isReversed) {
    /** Returns whether the scan continues. */
    boolean visitSubtree(@Nullable Node node) {
      if (node == null) {
        return true;
      }
      if (Arrays.compareUnsigned(node.key, startKey) < 0) {
        return visitSubtree(node.right);
      }
      if (Arrays.compareUnsigned(node.key, endKey) >= 0) {
        return visitSubtree(node.left);
      }
      return visitSubtree(isReversed ? node.right : node.left)
          && visitor.visit(node.key.clone(), node.value.clone())
          && visitSubtree(isReversed ? node.left : node.right);
    }
  }
}
