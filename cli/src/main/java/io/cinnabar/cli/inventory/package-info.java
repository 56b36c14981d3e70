/** The commands that sell, read and operate the inventory. */
package io.cinnabar.cli.inventory;
